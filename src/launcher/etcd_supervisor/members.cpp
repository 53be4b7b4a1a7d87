#include "launcher/etcd_supervisor/members.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <nlohmann/json.hpp>

namespace bw::storage {

using nlohmann::json;

// Without it, the loss of one small file would make three sound disks useless.
constexpr std::string_view spare_copy = "members.spare.json";

Members::Members(const Path& dir) : dir_(dir) {
  for (std::size_t i = 0; i < seats.size(); ++i) {
    seats[i].name = fmt::format("e{}", i);
    seats[i].data_dir = dir / seats[i].name;
  }
  const Path path = dir / "members.json";
  const auto has_disk = [](const Seat& seat) { return status_of(seat.data_dir).has_value(); };
  if (!status_of(path) && std::ranges::none_of(seats, has_disk)) return;
  for (const Path& copy : {path, dir / spare_copy}) {
    try {
      load(File(copy, O_RDONLY).read_whole(1 << 20).value_or(Bytes()).text());
      return;
    } catch (const json::exception&) {
      continue;
    }
  }
  throw BadInput(fmt::format("{} is missing or damaged: run the job anew", path.native()));
}

void Members::load(std::string_view text) {
  const json root = json::parse(text);
  root.at("formed").get_to(formed);
  // If the whole directory has been copied, every file has a new identity, and that is no sign that
  // one member's disk was replaced.
  const bool copied = root.at("file_identity") != identity_of(dir_);
  for (std::size_t i = 0; i < seats.size(); ++i) {
    const json& member = root.at("members").at(i);
    Seat& seat = seats[i];
    member.at("client_port").get_to(seat.client_port);
    member.at("peer_port").get_to(seat.peer_port);
    member.at("launched").get_to(seat.launched);
    if (!copied) member.at("file_identity").get_to(seat.disk.file_identity);
  }
}

bool Members::save() {
  json root = {{"formed", formed}, {"file_identity", identity_of(dir_)}};
  for (const Seat& seat : seats) {
    root["members"].push_back({{"name", seat.name},
                               {"pid", seat.process.running() ? json(seat.process.pid()) : json()},
                               {"url", seat.client_url()},
                               {"data_dir", seat.data_dir.native()},
                               {"client_port", seat.client_port},
                               {"peer_port", seat.peer_port},
                               {"launched", seat.launched},
                               {"file_identity", seat.disk.file_identity}});
  }
  std::string text = root.dump(2, ' ', false, json::error_handler_t::replace) + "\n";
  if (text != saved_ && !try_replace_file(dir_ / "members.json", text, Durable::yes)) {
    return false;
  }
  if (text != saved_ && !try_replace_file(dir_ / spare_copy, text, Durable::yes)) return false;
  saved_ = std::move(text);
  return true;
}

}  // namespace bw::storage
