#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>

namespace bw {

using JobId = std::uint64_t;

// What the processes of one job know, and nobody else.
class Secret {
 public:
  using Key = std::array<unsigned char, 32>;

  // Writes a new one that only its owner can read.
  static void create(const std::filesystem::path& file);

  // Jobs that share a file but differ in `purpose` have different secrets. Throws BadInput, also
  // if the file is someone else's, or others have access to it.
  static Secret load(const std::filesystem::path& file, std::string_view purpose);

  JobId job() const { return job_; }  // tells nothing of the secret

  // Tells nothing of the secret, nor of the key for any other use.
  Key key_for(std::string_view use) const;

 private:
  Key key_{};
  JobId job_ = 0;
};

std::uint64_t random_number();  // differs between forked processes

}  // namespace bw
