# A serializer of our own

2027-01-04

## The problem
Blocks' states, their messages, merged values and the protocol's own messages all have to be turned into bytes. We have four requirements.

- A length must be checked before anything is allocated for it.
- Equal values must give equal bytes. Otherwise replay would take a deterministic callback for one that is not, and checkpoints would send
  unchanged states again. So padding must never be written, and yet an array of structs without padding should be copied with one `memcpy`.
- A large buffer should go to the socket, and come back from it, without being copied.
- No library that we use privately may show in the public headers. That matters here, because an analyst's types are serialized in the analyst's
  own translation unit.

## The options
The first design was to use cereal, a C++ library for serialization. Each requirement would have meant working around it. For example, cereal
resizes a container to whatever length it reads, and its archives go through streams, which copy. The other option was to write our own. We did
not measure the two against each other, because the reasons are not about speed.

## The choice
We wrote one header, `include/blockwork/serialize.hpp`. It takes plain structs apart with structured bindings, so they need no code at all.
Other classes need one line, `void serialize(auto& archive)`, as they would with cereal.

It had these limits when it was written:

- The format uses the machine's own byte order, so all of a job's machines must have the same one.
- A struct with a base class, a C array or more than 24 fields needs that one line.
- An `unordered_map` may come back in another order. If a callback's output depends on that order, replay notices the difference and rolls back.

## Boost.PFR, tried on 2027-01-05
A reviewer asked why we find a struct's fields by hand, when Boost.PFR does that for up to 100 fields. We tried it (1c79998). It compiled three of our
files in 3 to 5% more processor time ([raw figures](../bench/figures/struct-fields.csv)), which is no real cost. But it refuses a struct with a C
array, such as `double corner[3]`, which is what analysts coming from C and MPI write. And Debian 12 has it only in Boost 1.81, whose package
removes the Boost 1.74 that GUDHI needs, so its 4,900 lines would have had to be copied into our public headers.

We kept our own, and taught it C arrays (b23afb5). It now counts fields with pairs of empty braces, each of which initializes one whole field.

## Wrong guesses
None was recorded, other than the first design's choice of cereal.
