#include "os/http/certificates.hpp"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <memory>

#include "fleet/base/error.hpp"

namespace hover {
namespace {

template <typename T, auto Free>
using Owned = std::unique_ptr<T, decltype([](T* pointer) { Free(pointer); })>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;

void require(bool succeeded) {
  if (!succeeded) throw Error("cannot make a certificate: {}", ERR_error_string(ERR_get_error(), nullptr));
}

Key new_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  require(key != nullptr);
  return key;
}

// No wall clock may stop the fleet, so a certificate is valid at any date (RFC 5280, 4.1.2.5) until it is replaced.
Certificate new_certificate(const std::string& name, EVP_PKEY* key) {
  Certificate certificate(X509_new());
  X509* draft = certificate.get();
  std::uint64_t serial = 0;
  randombytes_buf(&serial, sizeof serial);
  require(X509_set_version(draft, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(draft), serial | 1) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(draft), "19700101000000Z") == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(draft), "99991231235959Z") == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(draft), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
          X509_set_pubkey(draft, key) == 1);
  return certificate;
}

using Extensions = std::initializer_list<std::pair<int, std::string>>;

void sign(X509* subject, X509* issuer, EVP_PKEY* issuer_key, Extensions extensions) {
  require(X509_set_issuer_name(subject, X509_get_subject_name(issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    require(extension && X509_add_ext(subject, extension.get(), -1) == 1);
  }
  require(X509_sign(subject, issuer_key, EVP_sha256()) > 0);
}

std::string contents(const Buffer& buffer) {
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(buffer.get(), &memory);
  return {memory->data, memory->length};
}

Credential to_pem(X509* certificate, EVP_PKEY* key) {
  const Buffer certificate_text(BIO_new(BIO_s_mem()));
  const Buffer key_text(BIO_new(BIO_s_mem()));
  require(PEM_write_bio_X509(certificate_text.get(), certificate) == 1 &&
          PEM_write_bio_PrivateKey(key_text.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return {contents(certificate_text), contents(key_text)};
}

// These give null for anything else.
Certificate read_certificate(const std::string& pem) {
  return Certificate(PEM_read_bio_X509(Buffer(BIO_new_mem_buf(pem.c_str(), -1)).get(), nullptr, nullptr, nullptr));
}

Key read_key(const std::string& pem) {
  return Key(PEM_read_bio_PrivateKey(Buffer(BIO_new_mem_buf(pem.c_str(), -1)).get(), nullptr, nullptr, nullptr));
}

}  // namespace

Credential make_authority() {
  const Key key = new_key();
  const Certificate certificate = new_certificate("Windhover fleet authority", key.get());
  sign(certificate.get(), certificate.get(), key.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign"},
        {NID_subject_key_identifier, "hash"}});
  return to_pem(certificate.get(), key.get());
}

Credential make_controller_credential(const Credential& authority, std::span<const std::string> addresses) {
  const Certificate issuer = read_certificate(authority.certificate);
  const Key issuer_key = read_key(authority.key);
  require(issuer && issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()) == 1);
  const Key key = new_key();
  const Certificate certificate = new_certificate("Windhover controller", key.get());
  sign(certificate.get(), issuer.get(), issuer_key.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, fmt::format("IP:127.0.0.1,IP:{}", fmt::join(addresses, ",IP:"))}});
  return to_pem(certificate.get(), key.get());
}

void check_credential(const Credential& credential, const std::string& authority, const std::string& address) {
  const Certificate issuer = read_certificate(authority);
  const Certificate certificate = read_certificate(credential.certificate);
  const Key key = read_key(credential.key);
  if (!issuer || !certificate || !key || X509_check_private_key(certificate.get(), key.get()) != 1 ||
      X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) != 1) {
    throw Error("ca.crt, controller.crt and controller.key do not belong together. Copy all three again");
  }
  if (X509_check_ip_asc(certificate.get(), address.c_str(), 0) != 1) {
    throw Error("controller.crt is not for {}. List it in fleet.toml, and run: hover keys certificate", address);
  }
}

}  // namespace hover
