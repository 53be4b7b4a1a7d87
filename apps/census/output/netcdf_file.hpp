#pragma once

#include <netcdf.h>

#include <optional>
#include <string>
#include <vector>

namespace census {

// An open NetCDF file. None may be open when a job starts, since its workers are forked.
// Failures to read throw bw::BadInput, and failures to write bw::JobFailed, naming the file.
class NetcdfFile {
 public:
  enum class Mode { read, create };

  explicit NetcdfFile(std::string path, Mode mode = Mode::read);
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;
  ~NetcdfFile();

  int id() const { return id_; }
  const std::string& path() const { return path_; }
  void check(int status) const;
  [[noreturn]] void refuse(const std::string& reason) const;

  std::optional<int> find(const std::string& variable) const;
  std::vector<std::string> variable_names() const;
  nc_type type(int variable) const;
  std::vector<int> dimensions(int variable) const;
  std::string dimension_name(int dimension) const;
  std::size_t dimension_length(int dimension) const;
  bool is_unlimited(int dimension) const;

  // Attributes; empty where there is none.
  std::string text(int variable, const char* attribute) const;
  std::vector<double> numbers(int variable, const char* attribute) const;
  double number_or(int variable, const char* attribute, double otherwise) const;
  nc_type attribute_type(int variable, const char* attribute) const;  // or NC_NAT

  using Attributes = std::vector<std::pair<std::string, std::string>>;
  int add_dimension(const char* name, std::size_t length);
  int add_variable(const char* name, nc_type type, const std::vector<int>& dimensions,
                   const Attributes& attributes);
  void describe(int variable, const Attributes& attributes);  // leaves out the empty ones
  void close();

 private:
  std::string path_;
  Mode mode_;
  int id_ = -1;
};

}  // namespace census
