#pragma once

#include <array>
#include <blockwork/bytes.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

namespace bw {

using JobId = std::uint64_t;

// The secret that the processes of one job share. All of the job's keys are derived from it.
class Secret {
 public:
  using Key = std::array<unsigned char, 32>;

  // Writes a new secret to a file that only its owner can read.
  static void create(const std::filesystem::path& file);

  // Jobs that share a file but differ in `purpose` get different secrets. Throws BadInput if the
  // file cannot be read, belongs to another account, or is open to others.
  static Secret load(const std::filesystem::path& file, std::string_view purpose);

  // The job's id, which reveals nothing about the secret.
  JobId job() const { return job_; }

  // A key reveals nothing about the secret, or about the key for any other use.
  Key key_for(std::string_view use) const;

 private:
  Key key_{};
  JobId job_ = 0;
};

// Comes from the system, so forked processes get different numbers.
std::uint64_t random_number();

}  // namespace bw
