package emulator

import (
	"crypto/hmac"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Credentials is an access key.
type Credentials struct {
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
}

// ListEnvironment returns the variables that make a child process use c, and never the instance metadata service.
func (c Credentials) ListEnvironment() []string {
	return []string{"AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=" + c.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + c.SecretAccessKey}
}

func (c Credentials) validate() error {
	if (c.AccessKeyID == "") != (c.SecretAccessKey == "") {
		return errors.New("the emulator's access key id and secret access key must be set together")
	}
	return nil
}

// maxSigningSkew is the limit of S3.
const maxSigningSkew = 15 * time.Minute

// authorizationPattern captures the access key id, region, signed headers and signature.
var authorizationPattern = regexp.MustCompile(
	`^AWS4-HMAC-SHA256 Credential=([^/]+)/\d+/([^/]*)/s3/aws4_request, ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]+)$`)

// signatureVerifier checks Signature Version 4 by signing each request again.
type signatureVerifier struct {
	credentials aws.Credentials
	signer      *v4.Signer
}

func newSignatureVerifier(credentials Credentials) *signatureVerifier {
	return &signatureVerifier{
		credentials: aws.Credentials{AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey},
		signer:      v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
	}
}

func (v *signatureVerifier) verifyRequest(request *http.Request, now time.Time) error {
	signedAt, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
	if err == nil && now.Sub(signedAt).Abs() > maxSigningSkew {
		return newS3Error(http.StatusForbidden, "RequestTimeTooSkewed", "the request was signed at %s, but the time is %s", signedAt, now.UTC())
	}
	if !v.credentials.HasKeys() {
		return nil
	}
	match := authorizationPattern.FindStringSubmatch(request.Header.Get("Authorization"))
	if match == nil || err != nil {
		return newS3Error(http.StatusForbidden, "AccessDenied", "the request needs Signature Version 4 Authorization and X-Amz-Date headers")
	}
	accessKeyID, region, signedHeaders, signature := match[1], match[2], match[3], match[4]
	if accessKeyID != v.credentials.AccessKeyID {
		return newS3Error(http.StatusForbidden, "InvalidAccessKeyId", "the access key id is unknown")
	}
	unsigned := copySignedFields(request, signedHeaders)
	err = v.signer.SignHTTP(request.Context(), v.credentials, unsigned, request.Header.Get(payloadHashHeader), "s3", region, signedAt)
	_, expected, _ := strings.Cut(unsigned.Header.Get("Authorization"), "Signature=")
	if err != nil || !hmac.Equal([]byte(signature), []byte(expected)) {
		return newS3Error(http.StatusForbidden, "SignatureDoesNotMatch", "the signature does not match the secret access key")
	}
	return nil
}

func copySignedFields(request *http.Request, signedHeaders string) *http.Request {
	address := *request.URL
	result := &http.Request{Method: request.Method, URL: &address, Host: request.Host, Header: http.Header{}}
	for name := range strings.SplitSeq(signedHeaders, ";") {
		switch name {
		case "host":
		case "content-length":
			result.ContentLength = request.ContentLength
		default:
			result.Header[http.CanonicalHeaderKey(name)] = request.Header.Values(name)
		}
	}
	return result
}
