// Its callbacks capture the numbers in the file "settings". Between its first steps and its last,
// it goes round until the file "go" exists. Its answer is the set of all that its blocks have
// made of the first number and of the sixth. With any argument, it claims to be self-contained.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/blockwork.hpp>
#include <filesystem>
#include <fstream>
#include <set>
#include <stdexcept>
#include <thread>
#include <unordered_map>

int gain_of_library();

struct Tile {
  std::unordered_map<int, int> gains;  // its order changes as it is restored
  int process = 0;
};

// In place of chance: the next byte in the pipe "draws", or 0.
static int draw() {
  const int pipe = open("draws", O_RDONLY | O_NONBLOCK);
  if (pipe < 0) return 0;
  unsigned char byte = 0;
  std::ignore = read(pipe, &byte, 1);
  close(pipe);
  return byte;
}

static void leave_marks() {
  if (!std::filesystem::exists("marks")) return;
  mkdir("marks/folder", 0700);
  std::ignore = symlink("file", "marks/soft") + link("marks/file", "marks/hard");
  chmod("marks/file", 0400);
  utimensat(AT_FDCWD, "marks/file", nullptr, 0);
}

// As for a Fortran routine, the file "forcing" is read under another name.
static int linked_forcing() {
  if (!std::filesystem::exists("forcing")) return 0;
  std::ignore = symlink("forcing", "fort.10");
  int forcing = 0;
  if (!(std::ifstream("fort.10") >> forcing) && std::filesystem::exists("insist"))
    throw std::runtime_error("no forcing");
  return forcing;
}

int main(int argc, char** argv) {
  int loaded = 0;
  int first = 0;
  int second = 0;
  int received = 0;
  std::size_t least = 0;
  int last = 0;
  std::ifstream("settings") >> loaded >> first >> second >> received >> least >> last;
  bw::Job<Tile> job(argc, argv, {.blocks = 4});
  const auto count = [](Tile& tile) { return tile.gains.size(); };
  job.load([loaded] { return Tile{{{0, loaded}}}; }, bw::Rereadable{});
  job.each([first](Tile& tile) {
    std::ofstream("log", std::ios::app) << "first\n";
    leave_marks();
    tile.gains[1] = first + draw() + linked_forcing();
  });
  job.merge(count, std::plus());
  job.each([second](Tile& tile) { tile.gains[2] = second; });
  job.scan(count, 0, std::plus(),
           [received](Tile& tile, std::size_t) { tile.gains[3] = received * gain_of_library(); });
  job.each([](Tile& tile) { tile.process = getpid(); });  // as a time would, it differs in each run
  job.merge(count, std::plus());
  job.each([](Tile&) { std::ofstream("stage") << "first"; });
  if (const int file = open("written", O_WRONLY); file >= 0) {
    auto* const mapped = static_cast<char*>(
        mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open("mapped", O_RDWR), 0));
    job.merge(count, std::plus());
    job.each([file](Tile&) { std::ignore = lseek(file, 0, SEEK_SET) + write(file, "1", 1); });
    job.merge(count, std::plus());
    job.each([mapped](Tile&) { *mapped = '1'; });
  }
  job.repeat_while([&] { return job.merge(count, std::plus()); },
                   [least](std::size_t total) {
                     std::this_thread::sleep_for(std::chrono::milliseconds(10));
                     return total < least || !std::filesystem::exists("go");
                   });
  job.each([last](Tile& tile) {
    if (last == 0) std::ofstream("stage") << "last";
    if (last != 0) tile.gains[4] = last + linked_forcing();
  });
  const auto used = job.merge(
      [](Tile& tile) {
        return std::set{tile.gains[0], tile.gains[4]};
      },
      [](std::set<int> all, std::set<int> more) {
        all.merge(more);
        return all;
      });
  job.name("setting job");
  if (!job.options().arguments.empty()) job.self_contained();
  job.run([&](bw::Result& result) {
    std::string all;
    for (const int value : result.get(used)) all += std::to_string(value) + " ";
    result.notes["used"] = all;
  });
}
