#pragma once

#include <blockwork/hash.hpp>
#include <blockwork/serialize.hpp>
#include <map>
#include <memory>
#include <typeinfo>

namespace engine {

// The C++ values that algorithms keep in the state of a Python block, by number; see Slot. Each is
// saved after the number of its type, by which a worker finds the code that restores it.
class NativeValues {
 public:
  // Call it for each type before the workers are forked.
  template <class T>
  static void declare() {
    const std::uint64_t type = Holder<T>::id();
    makers()[type] = []() -> std::unique_ptr<Any> { return std::make_unique<Holder<T>>(); };
  }

  template <class T>
  T& get(std::uint32_t index) {
    std::unique_ptr<Any>& value = values_[index];
    if (!value) value = std::make_unique<Holder<T>>();
    return dynamic_cast<Holder<T>&>(*value).value;
  }

  void serialize(auto& archive) {
    auto count = static_cast<std::uint32_t>(values_.size());
    archive(count);
    if constexpr (std::is_same_v<decltype(archive), bw::Reader&>) {
      for (std::uint32_t i = 0; i < count; ++i) {
        std::uint32_t index = 0;
        std::uint64_t type = 0;
        archive(index, type);
        (values_[index] = makers().at(type)())->read(archive);
      }
    } else {
      for (const auto& [index, value] : values_) {
        archive(index, value->type());
        value->write(archive);
      }
    }
  }

 private:
  struct Any {
    virtual ~Any() = default;
    virtual std::uint64_t type() const = 0;
    virtual void write(bw::Writer& out) const = 0;
    virtual void read(bw::Reader& in) = 0;
  };

  template <class T>
  struct Holder final : Any {
    // It must not depend on the process's earlier jobs, which a resumed script may skip.
    static std::uint64_t id() {
      static const std::uint64_t id = bw::hash_of(bw::Bytes::copy_of(typeid(T).name())).low;
      return id;
    }
    std::uint64_t type() const override { return id(); }
    void write(bw::Writer& out) const override { out(value); }
    void read(bw::Reader& in) override { in(value); }

    T value{};
  };

  static std::map<std::uint64_t, std::unique_ptr<Any> (*)()>& makers() {
    static std::map<std::uint64_t, std::unique_ptr<Any> (*)()> makers;
    return makers;
  }

  std::map<std::uint32_t, std::unique_ptr<Any>> values_;
};

}  // namespace engine
