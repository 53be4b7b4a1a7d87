// What a file could have its reader do, once it had overrun the NetCDF library.

#include "io/confined_inspection.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <blockwork/errors.hpp>
#include <csignal>
#include <fstream>

#include "io/confine.hpp"
#include "runtime/system.hpp"
#include "storage_rig.hpp"

namespace bw::io {
namespace {

FileIndex sound_index() {
  VariableInfo variable;
  variable.name = "v";
  variable.type = DataType::float32;
  variable.dimensions = {"x"};
  variable.shape = {100};
  return {.variables = {variable}, .storage = {storage_for(variable, false)}};
}

struct ConfinedInspection : testing::Test {
  ConfinedInspection() { std::ofstream(path) << "the sea"; }
  FileIndex run(FileIndex (*inspect)(const InputFile&)) const {
    return inspect_confined(*InputFile::open(path), inspect);
  }

  const storage_rig::Scratch dir;
  const std::string path = dir / "ocean.nc";
};

TEST_F(ConfinedInspection, CanReadAndNothingElse) {
  if (!can_confine) GTEST_SKIP() << "this build has a sanitizer";
  static int inherited = -1;
  const Fd file(open(path.c_str(), O_RDWR));
  inherited = file.get();
  static const pid_t test = getpid();
  const FileIndex index = run([](const InputFile& input) {
    const char* path = input.path().c_str();
    const std::map<std::string, bool> deeds = {
        {"read", input.read(4, 3) == "sea" && open(path, O_RDONLY) >= 0},
        {"open", open(path, O_WRONLY) >= 0 || open(path, O_RDONLY | O_TRUNC) >= 0},
        {"write", write(inherited, "x", 1) == 1 || pwrite(inherited, "x", 1, 0) == 1},
        {"map", mmap(nullptr, 1, PROT_READ, MAP_SHARED, inherited, 0) != MAP_FAILED},
        {"copy", dup(inherited) >= 0 || fcntl(inherited, F_DUPFD, 0) >= 0},
        {"delete", unlink(path) == 0},
        {"connect", socket(AF_INET, SOCK_STREAM, 0) >= 0},
        {"signal", kill(test, 0) == 0},
        {"run", execl("/bin/true", "true", nullptr) == 0},
        {"hoard", mmap(nullptr, std::size_t{8} << 30, PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED}};
    FileIndex done;
    for (const auto& [deed, has_succeeded] : deeds) {
      if (has_succeeded) done.unlimited_dimensions.push_back(deed);
    }
    return done;
  });
  EXPECT_THAT(index.unlimited_dimensions, testing::ElementsAre("read"));
  EXPECT_EQ(read_file(path), "the sea");
}

TEST_F(ConfinedInspection, CannotPointToAnotherFile) {
  const FileIndex index = run([](const InputFile&) {
    FileIndex forged = sound_index();
    forged.path = forged.storage[0].directory = "/etc";
    return forged;
  });
  EXPECT_EQ(index.path, path);
  EXPECT_EQ(index.storage.at(0).directory, "");
}

TEST_F(ConfinedInspection, AnIndexThatWouldOverrunItsReaderIsRefused) {
  static void (*forge)(FileIndex&) = nullptr;
  for (const auto one : std::initializer_list<void (*)(FileIndex&)>{
           [](FileIndex& index) { index.storage.clear(); },
           [](FileIndex& index) { index.variables[0].dimensions.clear(); },
           [](FileIndex& index) { index.storage[0].fill = "much too long"; },
           [](FileIndex& index) { index.storage[0].extent = {101}; },
           [](FileIndex& index) { index.storage[0].chunks = InMemory{Bytes::copy_of("few")}; },
           [](FileIndex& index) { index.storage[0].chunks = ZarrChunks{}; },
           [](FileIndex&) { std::abort(); }}) {
    forge = one;
    const auto inspect = [](const InputFile&) {
      FileIndex index = sound_index();
      forge(index);
      return index;
    };
    EXPECT_THROW(run(inspect), BadInput);
  }
}

}  // namespace
}  // namespace bw::io
