#include "io/output/bucket_area.hpp"

#include <fmt/format.h>

#include <array>
#include <set>

#include "io/output/bucket.hpp"
#include "io/output/bucket_draft.hpp"
#include "io/output/bucket_late_pieces.hpp"
#include "io/output/bucket_loan.hpp"
#include "io/output/bucket_parts.hpp"
#include "io/output/bucket_settling.hpp"
#include "io/output/bucket_store.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

// A request takes as long as sending this much to the replicas.
constexpr std::uint64_t min_bytes_to_stage_a_copy = 256 << 10;

class BucketArea final : public StagingArea {
 public:
  explicit BucketArea(const Destination& destination) : destination_(destination) {
    const std::string key = fmt::format("/{}", objects::S3Name::of(url()).key);
    if (key == "/")
      throw BadInput(fmt::format("cannot write {}: name a key in that bucket", url()));
    destination.refuse_if_in_store(key.substr(0, key.rfind('/')));
    // Some servers tidy such a key, and would then not list the staging area under its name.
    for (const char* step : {"//", "/./", "/../"}) {
      if (key.find(step) == std::string::npos) continue;
      throw BadInput(fmt::format("cannot write {}: give a key without {}", url(), step));
    }
  }

  std::string output_name() const override { return url().substr(url().rfind('/') + 1); }
  std::size_t threads() const override { return requests_at_once; }
  Hash checksum(const Bytes& bytes) const override { return md5_of(bytes); }

  bool has_errands() const override {
    return destination_.format() == Format::csv || destination_.format() == Format::parquet;
  }
  Bytes run_errand(const Bytes& errand) const override {
    return run_errand_for_part(destination_, errand);
  }

  std::optional<Occupant> occupant() const override {
    std::optional<Occupant> found =
        destination_.format() == Format::zarr ? occupying_store() : occupying_file();
    if (!found) return found;
    found->holds = std::bind_front(&BucketArea::holds, this);
    found->is_lent = is_lent_in_bucket(destination_, found->stamp);
    return found;
  }

  Edition place() const override { return {url(), url()}; }

  // Every machine sees the store.
  void enter() override {
    if (destination_.context().tries_storage) try_rights();
    is_shared_ = true;
  }

  void leave(bool is_over) noexcept override try {
    if (!is_over) return;
    remove_all(urls_under(destination_, root() + "markers/"));
    if (destination_.format() != Format::zarr) return abort_uploads(root() + "markers/");
    // A writer that had stalled may have made it after another had published. But if anything has
    // been left in the store, the claim must stay to explain that.
    const std::optional<objects::Contents> claim = client_.get(claim_url());
    if (!claim || !claim->bytes.starts_with(root()) || !attempts().empty()) return;
    StoreListing store(destination_);
    store.claim.reset();
    if (store.objects.empty() || store.is_intact(Scrutiny::in_full)) {
      remove_if_unchanged({&claim->object, 1});
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): they only take up space
  }

  void begin_attempt(const std::string& name) override {
    asking_the_store(destination_, [&] { client_.put(alive(name), ""); });
  }

  std::unique_ptr<Draft> open(const std::string& attempt) override {
    const std::string url = root() + attempt + "/";
    return destination_.format() == Format::zarr ? make_store_draft(destination_, root(), url)
                                                 : make_file_draft(destination_, root(), url);
  }

  // A writer that has been fenced may still add objects to its attempt, but never `alive`.
  std::vector<std::string> attempts() const override {
    const std::vector<std::string> files = files_under("attempt-");
    std::set<std::string> names;
    for (const std::string& file : files) {
      const std::string name = file.substr(0, file.find('/'));
      const bool is_alive = std::ranges::binary_search(files, name + "/" + alive_name);
      names.insert(is_alive ? name : name + ".fenced");
    }
    return {names.begin(), names.end()};
  }

  // A writer checks that its attempt is alive after it has made all that it publishes from. So
  // whatever it may still use is listed here.
  std::string fence(const std::string& attempt) override {
    const std::string name = attempt.substr(0, attempt.find(".fenced"));
    asking_the_store(destination_, [&] {
      client_.remove(alive(name));
      empty_attempt(destination_, root() + name + "/");
    });
    return name + ".fenced";
  }

  void erase(const std::string& /*fenced*/) noexcept override {}  // fencing has left nothing

  void lend() override { lend_in_bucket(destination_); }

  std::optional<std::string> take_back(const std::function<void()>& confirm) override {
    return take_back_in_bucket(destination_, confirm);
  }

  Bytes load(const std::string& file, std::uint64_t offset, std::uint64_t size) const override {
    return asking_the_store(destination_, [&] {
      const std::optional<Excerpt> excerpt = read_excerpt(root() + file, offset, size);
      return excerpt ? excerpt->bytes : Bytes();
    });
  }

  void remove_files_if(const std::function<bool(const std::string&)>& is_garbage) override {
    std::vector<std::string> urls;
    for (const std::string& file : files_under("pieces-")) {
      if (is_garbage(file)) urls.push_back(root() + file);
    }
    asking_the_store(destination_, [&] { remove_all(urls); });
  }

  bool is_shared() override { return is_shared_; }
  bool is_worth_copying(std::uint64_t bytes) const override {
    return bytes >= min_bytes_to_stage_a_copy;
  }

  // After a failure this worker's pieces travel in the log, so that each does not wait as long.
  void store(std::span<const File> files) override {
    std::vector<File> objects(files.begin(), files.end());
    for (auto& [name, contents] : objects) name.insert(0, root());
    is_shared_ = false;
    asking_the_store(destination_, [&] { put_all(objects); });
    is_shared_ = true;
  }

 private:
  const std::string& url() const { return destination_.path(); }
  std::string root() const { return beside(destination_, destination_.name_of_area() + "/"); }
  std::string claim_url() const { return url() + "/" + Claim::key; }
  std::string alive(const std::string& attempt) const {
    return root() + attempt + "/" + alive_name;
  }

  // The marker only shows at once whether we may write to the store.
  void try_rights() const {
    const std::string marker = root() + "markers/" + short_hash(destination_.context().machine);
    client_.put(marker, "");
    client_.remove(marker);
    destination_.format() == Format::zarr ? try_copy(marker) : try_upload(marker);
    remove_late_pieces(destination_);
    if (destination_.format() != Format::zarr) {
      client_.list_uploads(url());  // a right of its own, which the writer needs only at the end
      return;
    }
    std::string objection = objection_to_claim(client_.get(claim_url()), root());
    if (objection.empty() || destination_.succession().replaced_stamp)
      objection = objection_to_unsettled(destination_);
    if (!objection.empty()) throw BadInput(fmt::format("cannot write {}: {}", url(), objection));
  }

  // These two try what only publishing needs, so that the lack of it does not cost a whole job.
  void try_copy(const std::string& marker) const {
    const std::string name = marker + random_word();
    const std::array urls{name + "-from", name + "-to"};
    client_.put(urls[0], "probe");
    try {
      client_.copy(urls[0], urls[1]);
    } catch (const objects::Refused& refusal) {
      remove_all(urls);
      if (refusal.status == 404) return;  // The job has ended meanwhile, and its area is gone.
      refuse_for_lack_of("copy objects", refusal);
    }
    remove_all(urls);
  }

  void try_upload(const std::string& marker) const try {
    client_.begin_upload(marker);
    abort_uploads(marker);
    // A policy may single out the output's own key. A part of no upload tries that, and stores
    // nothing.
    const objects::Reply reply =
        objects::send_one({"PUT", url(), {{"partNumber", "10000"}, {"uploadId", "probe"}}}, {});
    if (reply.status == 403) client_.abort_upload(client_.begin_upload(url()));  // to be sure
  } catch (const objects::Refused& refusal) {
    refuse_for_lack_of("begin, list and abort multipart uploads", refusal);
  }

  void abort_uploads(const std::string& prefix) const {
    for (const objects::Upload& one : client_.list_uploads(prefix)) client_.abort_upload(one);
  }

  [[noreturn]] void refuse_for_lack_of(const char* need, const objects::Refused& refusal) const {
    throw BadInput(fmt::format("cannot write {}: the job must be able to {}: {}", url(), need,
                               refusal.what()));
  }

  std::vector<std::string> files_under(const std::string& prefix) const {
    std::vector<std::string> files =
        asking_the_store(destination_, [&] { return urls_under(destination_, root() + prefix); });
    for (std::string& file : files) file.erase(0, root().size());
    return files;
  }

  // Over HTTP, the bucket's name is the first of the host's, or the first of the path's.
  bool holds(const std::string& input) const {
    if (!objects::is_url(input)) return false;
    const objects::S3Name own = objects::S3Name::of(url());
    if (objects::is_s3(input)) {
      const objects::S3Name other = objects::S3Name::of(input);
      return other.real_bucket() == own.real_bucket() &&
             (other.key + "/").starts_with(own.key + "/");
    }
    const std::string address = input.substr(0, input.find_first_of("?#")) + "/";
    const std::size_t host = address.find("://") + 3;
    const std::string path = address.substr(address.find('/', host));
    return path.starts_with("/" + own.bucket + "/" + own.key + "/") ||
           (address.substr(host).starts_with(own.bucket + ".") &&
            path.starts_with("/" + own.key + "/"));
  }

  std::optional<Occupant> occupying_file() const {
    const std::optional<objects::Object> file = client_.head(url());
    if (!file) return std::nullopt;
    return Occupant{
        .is_empty = file->bytes == 0,
        .is_intact = [this, file](Scrutiny how) { return is_intact(destination_, *file, how); },
        .stamp = file->etag,
        .version = file->etag,
        .note = [file] { return note_of(*file); },
        .sealed_as = [this, file] { return sealed_as(destination_, *file); }};
  }

  std::optional<Occupant> occupying_store() const {
    const auto store = std::make_shared<StoreListing>(destination_);
    if (store->objects.empty()) return std::nullopt;
    return Occupant{.is_intact = std::bind_front(&StoreListing::is_intact, store),
                    .stamp = store->stamp(),
                    .version = store->version(),
                    .sealed_as = [store] { return store->seal ? in_hex(*store->seal) : ""; },
                    .is_unborn = !store->objects.contains(root_metadata)};
  }

  const Destination& destination_;
  const objects::Client client_;
  bool is_shared_ = false;
};

}  // namespace

std::unique_ptr<StagingArea> make_bucket_area(const Destination& destination) {
  return std::make_unique<BucketArea>(destination);
}

}  // namespace bw::io
