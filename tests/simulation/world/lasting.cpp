#include "world/lasting.hpp"

#include "base/require.hpp"
#include "world/world.hpp"

namespace bw::sim {
namespace {

bool has_store(const Machine& machine) { return !machine.disk.contents().empty(); }

}  // namespace

void LastingService::make_folder(FolderId id, const Machine& maker) {
  BW_REQUIRE(folders_.insert(id).second);
  if (maker.lacks_mount > 0) own_disks_[id] = &maker;
}

bool LastingService::sees(const Machine& machine, FolderId id) const {
  if (!world_.hardware.has_lasting_folders) return true;
  if (is_beneath_a_mount(id)) return machine.lacks_mount > 0 && own_disks_.at(id) == &machine;
  return machine.lacks_mount == 0 && folders_.contains(id);
}

void LastingService::write(FolderId folder, ObjectName name, const std::string& bytes) {
  BW_REQUIRE(objects_.try_emplace(name, Object{bytes, bytes, folder}).second);
  ++writes_;
}

void LastingService::remove(ObjectName name) {
  if (objects_.erase(name) == 0) return;
  world_.event("lasting:removed", nullptr);
}

std::optional<Blob> LastingService::read(const BlobLocation& blob) const {
  const auto object = objects_.find(blob.object);
  if (object == objects_.end()) return std::nullopt;
  const std::optional<std::string>& present = object->second.present;
  if (!present || present->size() < blob.end_offset()) return std::nullopt;
  Blob found = Blob::of(Bytes::copy_of(present->substr(blob.offset, blob.bytes)));
  return found.hash == blob.hash ? std::optional(found) : std::nullopt;
}

void LastingService::damage() {
  Random& random = world_.random;
  const std::uint32_t one_in = random.pick({1, 3, 10});
  for (auto& [name, object] : objects_) {
    if (!object.present || object.present->empty() || !random.one_in(one_in)) continue;
    const std::size_t place = random.below(object.present->size());
    if (random.one_in(3)) {
      object.present.reset();
    } else if (random.one_in(2)) {
      object.present->resize(place);
    } else {
      ++(*object.present)[place];
    }
  }
}

bool LastingService::seems_to_have(const Record& record, const Shard& shard) const {
  if (record.lasting && record.lasting->copy.indexes.contains(shard.manifest)) return true;
  return world_.hardware.store_sight != StoreSight::none &&
         std::ranges::any_of(shard.holders, [&](MachineId holder) {
           return has_store(world_.machine_named(record.view->member(holder).node.name));
         });
}

bool LastingConnection::sees_stores() const {
  const StoreSight sight = world_.hardware.store_sight;
  return sight == StoreSight::all ||
         (sight == StoreSight::odd_machines && node_.machine.index % 2 == 1);
}

Duration LastingConnection::delay() {
  return world_.random.between(50us, world_.hardware.ledger_latency);
}

// A call that has left its node takes effect even if that dies.
void LastingConnection::call(const std::function<Action()>& serve, const Action& fail) {
  world_.timeline.after(delay(), [=, this] {
    const LastingService& service = world_.lasting;
    if (service.hung > 0) return world_.timeline.after(1s, [=, this] { call(serve, fail); });
    const bool is_down = service.down > 0 || node_.machine.cannot_reach_lasting_place > 0;
    const bool is_lost = !is_down && service.flaky > 0 && world_.random.one_in(4);
    if (is_lost && world_.random.one_in(2))
      world_.timeline.after(world_.random.between(0s, 6s), [=] { serve(); });
    Action answer = is_down || is_lost ? fail : serve();
    world_.timeline.after(delay(), node_, std::move(answer));
  });
}

void LastingConnection::call_in_folder(const std::function<Action()>& serve, const Action& fail) {
  call([=, this, id = folder_] { return world_.lasting.sees(node_.machine, id) ? serve() : fail; },
       fail);
}

bool LastingConnection::has_folders() const { return world_.hardware.has_lasting_folders; }

void LastingConnection::make_folder(FolderId id, std::function<void(std::string)> done) {
  const auto serve = [=, this] {
    world_.lasting.make_folder(id, node_.machine);
    world_.event("lasting:folder-made", &node_.machine);
    return [=] { done(""); };
  };
  call(serve, [=] { done("it is down"); });
}

void LastingConnection::look_for_folder(std::function<void(std::optional<std::string>)> done) {
  const auto serve = [=, this, id = folder_] {
    const bool is_there = world_.lasting.sees(node_.machine, id);
    if (!is_there) world_.event("lasting:folder-missed", &node_.machine);
    return [=] { done(is_there ? "" : "/shared/lasting"); };
  };
  call(serve, [=] { done(std::nullopt); });
}

void LastingConnection::write(ObjectName name, std::vector<Bytes> contents,
                              std::function<void(std::string)> done) {
  if (world_.lasting.hung_for == node_.machine.index)
    return world_.timeline.after(1s, [=, this] { write(name, contents, done); });
  std::string bytes;
  for (const Bytes& blob : contents) bytes += blob.text();
  world_.event("lasting:write", &node_.machine);
  const auto serve = [=, this, folder = folder_] {
    world_.lasting.write(folder, name, bytes);
    return [=] { done(""); };
  };
  call_in_folder(serve, [=] { done("it is down"); });
}

void LastingConnection::read(std::vector<BlobLocation> blobs,
                             std::function<void(std::optional<std::vector<Blob>>)> done) {
  BW_REQUIRE(std::ranges::is_sorted(blobs) && blobs.at(0).object == blobs.back().object);
  const auto serve = [=, this] {
    std::vector<Blob> found;
    for (const BlobLocation& location : blobs) {
      if (std::optional<Blob> blob = world_.lasting.read(location)) found.push_back(*blob);
    }
    return [=] { done(found); };
  };
  call_in_folder(serve, [=] { done(std::nullopt); });
}

// Now and then a listing is made long after it was asked for, as by a machine that was stopped.
void LastingConnection::list(std::function<void(std::optional<ObjectSizes>)> done) {
  world_.event("lasting:list", &node_.machine);
  const auto serve = [=, this, folder = folder_] {
    ObjectSizes sizes;
    for (const auto& [name, object] : world_.lasting.objects()) {
      if (object.present && object.folder == folder) sizes[name] = object.present->size();
    }
    return [=] { done(sizes); };
  };
  const Duration stall = world_.random.one_in(8) ? world_.random.between(0s, 3s) : 0s;
  world_.timeline.after(stall, [=, this] { call_in_folder(serve, [=] { done(std::nullopt); }); });
}

void LastingConnection::remove(std::vector<ObjectName> names, std::function<void()> done) {
  const auto serve = [=, this] {
    for (const ObjectName name : names) world_.lasting.remove(name);
    return done;
  };
  call_in_folder(serve, done);
}

// The path of a store is its machine's name.
void LastingConnection::find(Paths stores, RunId /*run*/, std::function<void(Paths)> done) {
  std::erase_if(stores, [&](const std::string& store) {
    return !sees_stores() || !has_store(world_.machine_named(store));
  });
  world_.timeline.after(delay(), node_, [=] { done(stores); });
}

void LastingConnection::read(Paths stores, std::vector<Hash> hashes,
                             std::function<void(std::vector<Blob>)> done) {
  BW_REQUIRE(sees_stores());
  std::vector<Blob> found;
  for (const Hash hash : hashes) {
    const auto has_it = [&](const std::string& store) {
      const Disk& disk = world_.machine_named(store).disk;
      return disk.unreadable == 0 && disk.readable(hash);
    };
    if (std::ranges::any_of(stores, has_it)) found.push_back({hash, world_.blobs_written.at(hash)});
  }
  if (!found.empty()) world_.event("lasting:orphan-read", &node_.machine);
  world_.timeline.after(delay(), node_, [=] { done(found); });
}

}  // namespace bw::sim
