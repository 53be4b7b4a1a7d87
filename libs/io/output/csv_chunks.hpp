#pragma once

// A CSV in an object store. The store joins the file from ranges of several megabytes, which any
// machine can send. So the blocks number the bytes of their text, as they do the rows of a Zarr
// table, and each range is put together and staged by one of them.

#include "io/output/row_router.hpp"
#include "io/output/table_base.hpp"

namespace bw::io {

Bytes loose_text(std::string_view text, std::int64_t lines);  // a piece for the router
RowRouter make_text_router(const std::string& header);

// The table must outlive it.
std::unique_ptr<OutputWriter> open_text_joiner(TableBase& table, const std::string& attempt,
                                               const std::string& header);

}  // namespace bw::io
