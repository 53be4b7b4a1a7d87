#pragma once

#include <netcdf.h>

#include <cstdint>
#include <string>
#include <vector>

namespace census {

// A NetCDF file that `blockwork synth` writes. Failures throw bw::JobFailed, naming the file.
class NetcdfFile {
 public:
  explicit NetcdfFile(std::string path);
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile();

  int id() const { return id_; }
  void check(int status) const;

  using Attributes = std::vector<std::pair<std::string, std::string>>;
  int add_dimension(const char* name, std::size_t length);
  int add_variable(const char* name, nc_type type, const std::vector<int>& dimensions,
                   const Attributes& attributes);
  void describe(int variable, const Attributes& attributes);  // leaves out the empty ones
  void close();

 private:
  std::string path_;
  int id_ = -1;
  std::int64_t held_ = -1;
};

}  // namespace census
