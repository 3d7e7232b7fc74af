package io.rangelog.s3;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK loads these classes by name, and silently uses its next source if one is absent. */
class CredentialSourcesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sts.internal.StsWebIdentityCredentialsProviderFactory",
        "sts.internal.StsProfileCredentialsProviderFactory",
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory"
      })
  void brokerHasTheFactoryOfEachSource(String className) {
    assertThatCode(() -> Class.forName("software.amazon.awssdk.services." + className))
        .doesNotThrowAnyException();
  }
}
