// References that a script holds in memory, or finds in a repository of Icechunk.

#include "io/references/references.hpp"

#include <nanobind/stl/string.h>

#include "engine.hpp"
#include "io/references/icechunk.hpp"

namespace engine {
namespace {

std::string references_of_icechunk(const std::string& root, const std::string& snapshot,
                                   const std::string& array) try {
  return bw::io::references_of_icechunk(root, snapshot, array, [&](const std::string& key) {
    const auto file = bw::io::InputFile::open(root + "/" + key);
    return file->read(0, file->size());
  });
} catch (const bw::Malformed& error) {
  bw::io::refuse(root, error.what());
}

std::string storage_of_icechunk(const nb::bytes& session) try {
  return bw::io::storage_of_icechunk({session.c_str(), session.size()});
} catch (const bw::Malformed& error) {
  throw bw::BadInput(error.what());
}

}  // namespace

void bind_references(nb::module_& module) {
  module.def("keep_references", [](const std::string& path, const std::string& json) {
    bw::io::keep_references(path, json);
  });
  module.def("references_of_icechunk", references_of_icechunk, nb::call_guard<Interruptible>());
  module.def("storage_of_icechunk", storage_of_icechunk);
}

}  // namespace engine
