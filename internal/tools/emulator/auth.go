package emulator

import (
	"crypto/hmac"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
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
	// refusesPresigned is the effect of a bucket policy that allows only the Authorization header.
	refusesPresigned atomic.Bool
}

func newSignatureVerifier(credentials Credentials) *signatureVerifier {
	return &signatureVerifier{
		credentials: aws.Credentials{AccessKeyID: credentials.AccessKeyID, SecretAccessKey: credentials.SecretAccessKey},
		signer:      v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }),
	}
}

func (v *signatureVerifier) verifyRequest(request *http.Request, now time.Time) error {
	if query := request.URL.Query(); query.Has("X-Amz-Signature") {
		return v.verifyPresignedRequest(request, query, now)
	}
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

// presigningParameters are the query parameters that sign a request.
var presigningParameters = []string{
	"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-SignedHeaders", "X-Amz-Signature", "X-Amz-Security-Token",
}

func (v *signatureVerifier) verifyPresignedRequest(request *http.Request, query url.Values, now time.Time) error {
	signedAt, dateErr := time.Parse("20060102T150405Z", query.Get("X-Amz-Date"))
	lifetimeSeconds, lifetimeErr := strconv.Atoi(query.Get("X-Amz-Expires"))
	scope := strings.Split(query.Get("X-Amz-Credential"), "/")
	switch {
	case dateErr != nil || lifetimeErr != nil || len(scope) != 5:
		return newS3Error(http.StatusBadRequest, "AuthorizationQueryParametersError",
			"a presigned request needs X-Amz-Date, X-Amz-Expires and X-Amz-Credential")
	case v.refusesPresigned.Load():
		return newS3Error(http.StatusForbidden, "AccessDenied", "presigned requests are refused")
	case now.After(signedAt.Add(time.Duration(lifetimeSeconds)*time.Second)) || signedAt.Sub(now) > maxSigningSkew:
		return newS3Error(http.StatusForbidden, "AccessDenied", "the request has expired, or is not valid yet")
	case !v.credentials.HasKeys():
		return nil
	}
	unsigned, signature := copySignedFields(request, query.Get("X-Amz-SignedHeaders")), query.Get("X-Amz-Signature")
	for _, name := range presigningParameters {
		query.Del(name)
	}
	unsigned.URL.RawQuery = query.Encode()
	signedURL, _, err := v.signer.PresignHTTP(request.Context(), v.credentials, unsigned, "UNSIGNED-PAYLOAD", "s3", scope[2],
		signedAt, func(options *v4.SignerOptions) { options.DisableHeaderHoisting = true })
	_, expected, _ := strings.Cut(signedURL, "X-Amz-Signature=")
	if err != nil || !hmac.Equal([]byte(signature), []byte(expected)) {
		return newS3Error(http.StatusForbidden, "SignatureDoesNotMatch", "the signature does not match the secret access key")
	}
	return nil
}

// RefusePresignedRequests makes the store refuse every later request that is signed in its query.
func (s *service) RefusePresignedRequests() { s.verifier.refusesPresigned.Store(true) }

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
