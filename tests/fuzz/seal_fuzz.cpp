// A ledger's file, or its value in etcd.

#include "storage/ledger/checked_value.hpp"
#include "target.hpp"

namespace bw::fuzz {

constexpr std::uint64_t version = 7;

std::vector<Bytes> seeds() {
  return {storage::wrap_checked(version, {}),
          storage::wrap_checked(version, Bytes::copy_of(std::string(300, 'r')))};
}

bool parse(const Bytes& input) {
  BW_REQUIRE(storage::unwrap_checked(version, storage::wrap_checked(version, input)) == input);
  const auto content = storage::unwrap_checked(version, input);
  if (!content) return false;
  BW_REQUIRE(!storage::unwrap_checked(version + 1, input));
  BW_REQUIRE(storage::wrap_checked(version, *content).size() <= input.size());
  return true;
}

}  // namespace bw::fuzz
