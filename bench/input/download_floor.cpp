// The least that reading from a server can cost: plain libcurl downloads each chunk of u and v
// once. Adjacent chunks share a request. With `inflate`, libdeflate inflates them, with no
// unshuffling; with `decode`, the library decodes them, whatever their codecs.
//
//   download_floor download|inflate|decode CONNECTIONS URL...
//
// The URLs are http:// ones of NetCDF files or Zarr stores. Finding the chunks is not timed. It
// then prints a line and waits for one, so that machines can begin together, and prints its
// figures.

#include <curl/curl.h>
#include <fmt/format.h>
#include <libdeflate.h>

#include <atomic>
#include <blockwork/io/dataset.hpp>
#include <chrono>
#include <iostream>

#include "base/require.hpp"
#include "base/threads.hpp"
#include "io/variable_layout.hpp"

namespace {

struct Request {
  std::string url;
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
  std::vector<std::int64_t> chunk_bytes;
  std::shared_ptr<const bw::io::StoredArray> array;
};

void add_requests(const bw::Variable& variable, std::vector<Request>& requests) {
  constexpr std::int64_t max_joined_bytes = 4 << 20;
  variable.rereadable();  // which lists a Zarr array
  const bw::io::StoredArray& array = *variable.layout().segments[0].array;
  for (std::int64_t chunk = 0; chunk < array.chunk_counts().product(); ++chunk) {
    const bw::io::ChunkLocation at = array.locate(chunk);
    if (!at.file) continue;
    const Request* last = requests.empty() ? nullptr : &requests.back();
    if (last == nullptr || last->url != at.file->path() ||
        last->offset + last->bytes != at.offset || last->bytes + at.bytes > max_joined_bytes) {
      requests.push_back({at.file->path(), at.offset, 0, {}, variable.layout().segments[0].array});
    }
    requests.back().bytes += at.bytes;
    requests.back().chunk_bytes.push_back(at.bytes);
  }
}

std::size_t append(char* data, std::size_t /*one*/, std::size_t size, std::string* body) {
  body->append(data, size);
  return size;
}

void download(const Request& request, std::string& body) {
  thread_local CURL* easy = curl_easy_init();
  const std::string range =
      fmt::format("{}-{}", request.offset, request.offset + request.bytes - 1);
  body.clear();
  curl_easy_setopt(easy, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(easy, CURLOPT_RANGE, range.c_str());
  curl_easy_setopt(easy, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_BUFFERSIZE, 256L << 10);
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &body);
  BW_REQUIRE(curl_easy_perform(easy) == CURLE_OK && std::ssize(body) == request.bytes);
}

void inflate(const Request& request, const char* stored) {
  thread_local libdeflate_decompressor* inflater = libdeflate_alloc_decompressor();
  thread_local std::string cells;
  cells.resize(request.array->decoded_bytes());
  for (const std::int64_t bytes : request.chunk_bytes) {
    BW_REQUIRE(libdeflate_zlib_decompress(inflater, stored, bytes, cells.data(), cells.size(),
                                          nullptr) == LIBDEFLATE_SUCCESS);
    stored += bytes;
  }
}

void decode(const Request& request, std::span<const std::byte> stored) {
  thread_local std::vector<std::byte> cells;
  if (!request.array->is_compressed()) return;
  cells.resize(request.array->decoded_bytes());
  for (const std::int64_t bytes : request.chunk_bytes) {
    request.array->decode(0, stored.first(bytes), 0, cells);
    stored = stored.subspan(bytes);
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argv[1];
  curl_global_init(CURL_GLOBAL_DEFAULT);
  const bw::Dataset dataset({argv + 3, argv + argc});
  std::vector<Request> requests;
  for (const bw::DataFile& file : dataset.files()) {
    for (const char* name : {"u", "v"}) add_requests(file.variable(name), requests);
  }
  std::cout << "ready" << std::endl;
  std::cin.ignore(1000, '\n');

  const auto start = std::chrono::steady_clock::now();
  std::atomic<std::int64_t> bytes = 0;
  bw::in_parallel(requests.size(), std::stoi(argv[2]), [&](std::size_t i) {
    thread_local std::string body;
    download(requests[i], body);
    if (mode == "inflate") inflate(requests[i], body.data());
    if (mode == "decode") decode(requests[i], std::as_bytes(std::span(body)));
    bytes += requests[i].bytes;
  });
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  fmt::print("{{\"seconds\": {:.3f}, \"requests\": {}, \"bytes\": {}}}\n", taken.count(),
             requests.size(), bytes.load());
}
