// The input is the text of a .meta file.

#include "io/formats/mitgcm.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const std::string_view text :
       {" nDims = [   3 ];\n dimList = [\n    90,    1,   90,\n  1170,    1, 1170,\n"
        "    50,    1,   50\n ];\n dataprec = [ 'float32' ];\n nrecords = [     2 ];\n"
        " timeStepNumber = [        732 ];\n missingValue = [ -9.99000000000000E+02 ];\n"
        " nFlds = [    2 ];\n fldList = {\n 'UVEL    ' 'VVEL    '\n };\n",
        " simulation = { 'cs32' };\n /* a comment */\n dimList = [ 192, 1, 192, 32, 1, 32 ];\n"
        " format = [ 'float64' ];\n"}) {
    inputs.push_back(Bytes::copy_of(text));
  }
  return inputs;
}

bool parse(const Bytes& input) {
  // Any text may also be a file's name.
  if (const auto name = io::RawName::of(input.text())) BW_REQUIRE(name->iteration.value_or(0) >= 0);
  try {
    std::int64_t values = 1;
    for (const std::int64_t length : io::RawMeta::parse(input.text()).lengths) values *= length;
    BW_REQUIRE(values > 0);
    return true;
  } catch (const Malformed& error) {
    BW_REQUIRE(std::string_view(error.what()).find('\n') == std::string_view::npos);
    return false;
  }
}

}  // namespace bw::fuzz
