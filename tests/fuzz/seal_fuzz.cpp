// A ledger's file, or its value in etcd.

#include "storage/seal.hpp"
#include "target.hpp"

namespace bw::fuzz {

constexpr std::uint64_t version = 7;

std::vector<Bytes> seeds() {
  return {storage::seal(version, {}),
          storage::seal(version, Bytes::copy_of(std::string(300, 'r')))};
}

bool parse(const Bytes& input) {
  BW_REQUIRE(storage::unseal(version, storage::seal(version, input)) == input);
  const auto content = storage::unseal(version, input);
  if (!content) return false;
  BW_REQUIRE(!storage::unseal(version + 1, input));
  BW_REQUIRE(storage::seal(version, *content).size() <= input.size());
  return true;
}

}  // namespace bw::fuzz
