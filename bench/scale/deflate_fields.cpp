// Copies a file of `blockwork synth`, and stores each level of u and v as one shuffled and deflated
// chunk. nccopy would do the same, but its zlib is several times slower than libdeflate.
//
//   deflate_fields PLAIN DEFLATED

#include <hdf5.h>
#include <netcdf.h>

#include <array>
#include <blockwork/io/dataset.hpp>

#include "base/require.hpp"
#include "io/output/compression.hpp"

namespace {

using Name = std::array<char, NC_MAX_NAME + 1>;

void check(int status) { BW_REQUIRE(status == NC_NOERR); }

void copy_attributes(int from, int to, int variable) {
  Name name;
  for (int i = 0; nc_inq_attname(from, variable, i, name.data()) == NC_NOERR; ++i) {
    check(nc_copy_att(from, variable, name.data(), to, variable));
  }
}

// Dimensions and variables get the same numbers as in the original.
void copy_all_but_fields(const char* plain, const char* deflated) {
  int from = 0;
  int to = 0;
  check(nc_open(plain, NC_NOWRITE, &from));
  check(nc_create(deflated, NC_NETCDF4, &to));
  copy_attributes(from, to, NC_GLOBAL);
  Name name;
  std::vector<std::size_t> lengths;
  int id = 0;
  for (std::size_t length = 0; nc_inq_dim(from, id, name.data(), &length) == NC_NOERR; ++id) {
    check(nc_def_dim(to, name.data(), lengths.emplace_back(length), &id));
  }
  nc_type type = 0;
  int rank = 0;
  std::array<int, 4> axes{};
  for (id = 0; nc_inq_var(from, id, name.data(), &type, &rank, axes.data(), nullptr) == NC_NOERR;
       ++id) {
    check(nc_def_var(to, name.data(), type, rank, axes.data(), &id));
    copy_attributes(from, to, id);
    if (rank == 4) {
      const std::array<std::size_t, 4> chunk{1, 1, lengths[axes[2]], lengths[axes[3]]};
      check(nc_def_var_chunking(to, id, NC_CHUNKED, chunk.data()));
      check(nc_def_var_deflate(to, id, /*shuffle=*/1, /*deflate=*/1, bw::io::deflate_level));
      continue;
    }
    BW_REQUIRE(rank == 1);
    std::vector<double> values(lengths[axes[0]]);
    check(nc_get_var_double(from, id, values.data()));
    check(nc_put_var_double(to, id, values.data()));
  }
  check(nc_close(to));
  check(nc_close(from));
}

void copy_field(const char* plain, hid_t to, const char* name) {
  const bw::Variable field = bw::Dataset({plain}).variable(name);
  const bw::Coords& shape = field.shape();
  const hid_t array = H5Dopen2(to, name, H5P_DEFAULT);
  for (std::int64_t slice = 0; slice < shape[0] * shape[1]; ++slice) {
    const auto [t, k] = std::div(slice, shape[1]);
    const bw::Array<float> cells = field.read({{t, k, 0, 0}, {t + 1, k + 1, shape[2], shape[3]}});
    const std::span values(&cells(t, k, 0, 0), shape[2] * shape[3]);
    const bw::Bytes chunk = bw::io::shuffle_and_deflate(std::as_bytes(values), sizeof(float));
    const std::array<hsize_t, 4> first{static_cast<hsize_t>(t), static_cast<hsize_t>(k)};
    BW_REQUIRE(H5Dwrite_chunk(array, H5P_DEFAULT, 0, first.data(), chunk.size(), chunk.data()) >=
               0);
  }
  H5Dclose(array);
}

}  // namespace

int main(int argc, char** argv) {
  BW_REQUIRE(argc == 3);
  copy_all_but_fields(argv[1], argv[2]);
  const hid_t to = H5Fopen(argv[2], H5F_ACC_RDWR, H5P_DEFAULT);
  for (const char* name : {"u", "v"}) copy_field(argv[1], to, name);
  BW_REQUIRE(H5Fclose(to) >= 0);
}
