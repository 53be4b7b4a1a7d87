#include "launcher/etcd_supervisor/certificates.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/require.hpp"

namespace bw::storage {
namespace {

template <auto Release>
struct Releaser {
  void operator()(auto* object) const { Release(object); }
};
template <class T, auto Release>
using Owned = std::unique_ptr<T, Releaser<Release>>;

struct Identity {
  Owned<EVP_PKEY, EVP_PKEY_free> key{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  Owned<X509, X509_free> certificate{X509_new()};
};

using Extensions = std::initializer_list<std::pair<int, const char*>>;

// Makes a key and its certificate, which is self-signed if no authority is given.
Identity issue(const char* name, long serial, const Identity* authority, Extensions extensions) {
  Identity made;
  const Identity& signer = authority != nullptr ? *authority : made;
  X509* certificate = made.certificate.get();
  BW_REQUIRE(made.key && certificate != nullptr);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), serial);
  // The certificate is valid at any date, so that a wrong clock cannot stop a job.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19500101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set_pubkey(certificate, made.key.get());
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, kind, value));
    BW_REQUIRE(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  BW_REQUIRE(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return made;
}

bool save_pem(const Path& path, auto write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  BW_REQUIRE(memory && write(memory.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return try_replace_file(path, std::string_view(text, size), Durable::yes);
}

bool save_certificate(const Path& path, const Identity& of) {
  return save_pem(path, [&](BIO* out) { return PEM_write_bio_X509(out, of.certificate.get()); });
}

bool save_key(const Path& path, const Identity& of) {
  return save_pem(path, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, of.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

bool Certificates::create() const {
  const Identity authority =
      issue("Blockwork job", 1, nullptr,
            {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  // A member is also a client: of its peers, and of itself through the JSON gateway.
  const Identity server =
      issue("Blockwork ledger", 2, &authority,
            {{NID_ext_key_usage, "serverAuth,clientAuth"}, {NID_subject_alt_name, "IP:127.0.0.1"}});
  const Identity node = issue("Blockwork node", 3, &authority, {{NID_ext_key_usage, "clientAuth"}});
  return save_certificate(ca, authority) && save_certificate(member, server) &&
         save_key(member_key, server) && save_certificate(client, node) &&
         save_key(client_key, node);
}

}  // namespace bw::storage
