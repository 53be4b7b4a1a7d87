#pragma once

// The storage that outlasts a machine, as the protocol sees it. The rules of host.hpp apply, except
// that calls may take effect in any order, and that one may hang for ever.

#include <blockwork/ids.hpp>
#include <functional>
#include <optional>
#include <string>

#include "core/blob.hpp"
#include "protocol/lasting/objects.hpp"

namespace bw {

// One run's objects, in a shared folder or a bucket.
class LastingPlace {
 public:
  virtual ~LastingPlace() = default;

  // The error is empty once the object is durable. After any other, it may exist, or may yet.
  virtual void write(ObjectName name, std::vector<Bytes> contents,
                     std::function<void(std::string error)> done) = 0;

  // Reads blobs of one object, by rising offset, in one request. Gives those that are there and
  // match their hashes; or nothing if the place does not answer.
  virtual void read(std::vector<BlobLocation> blobs,
                    std::function<void(std::optional<std::vector<Blob>>)> done) = 0;

  // Rises while the bytes of a long read or write move, if the place can tell.
  virtual std::uint64_t progress() const { return 0; }

  // Whether it is certain that all machines which name this place reach the same one.
  virtual bool is_same_everywhere() const { return false; }

  virtual void list(std::function<void(std::optional<ObjectSizes>)> done) = 0;
  virtual void remove(std::vector<ObjectName> names,
                      std::function<void()> done) = 0;  // or tries to
};

// The stores of other machines, as far as this one can see them. It never changes them.
class OrphanedStores {
 public:
  using Paths = std::vector<std::string>;  // as NodeInfo::store has them

  virtual ~OrphanedStores() = default;

  // Gives those that are there and serve this run.
  virtual void find(Paths stores, RunId run, std::function<void(Paths)> done) = 0;
  // Gives the blobs that one of them has, and that match their hashes.
  virtual void read(Paths stores, std::vector<Hash> hashes,
                    std::function<void(std::vector<Blob>)> done) = 0;
};

}  // namespace bw
