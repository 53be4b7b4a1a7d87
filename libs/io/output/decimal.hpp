#pragma once

// Numbers as text, in a fraction of the standard library's time.

#include <array>
#include <cstdint>

namespace bw::io {

// Printing may write this far past `out`, though the text is shorter. It returns the text's end.
inline constexpr std::size_t max_decimal_chars = 32;

char* print_whole(std::uint64_t number, char* out);

// Prints as "%.9g" does, except that a near tie may round either way. Rounding one number is a long
// chain of steps, so many are rounded side by side.
class Decimals {
 public:
  static constexpr std::size_t count = 64;

  void set(std::size_t index, double number) { numbers_[index] = number; }
  double get(std::size_t index) const { return numbers_[index]; }
  void round();
  char* print(std::size_t index, char* out) const;

 private:
  std::array<double, count> numbers_{};
  std::array<std::int32_t, count> exponents_;               // of the first digit
  std::array<std::array<std::uint32_t, count>, 3> digits_;  // the first, four more, the last four
};

// For a lone number.
char* print_decimal(double number, char* out);

}  // namespace bw::io
