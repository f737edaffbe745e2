// Package auth issues, verifies and revokes the bearer tokens of the API.
package auth

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

const (
	issuer         = "bilberry"
	cacheSize      = 16384
	maxTokenLength = 7168
)

type digest = [sha256.Size]byte

// claims is the payload of a tenant token. Its subject is the tenant's name.
type claims struct {
	jwt.RegisteredClaims
	Tenant    chain.TenantID  `json:"tenant"`
	Access    adminapi.Access `json:"access"`
	Epoch     uint64          `json:"epoch"`
	Share     string          `json:"share,omitempty"`
	ShareID   chain.TenantID  `json:"share_id,omitzero"`
	Ancestors []Ancestor      `json:"ancestors,omitempty"`
	Holder    Holder          `json:"holder,omitzero"`
	// Cluster is zero in a token that was issued before format 6.
	Cluster clusterrecord.Issuer `json:"cluster,omitzero"`
}

// Authenticator verifies the admin token, the cluster secret and tenant tokens.
// It is safe for concurrent use.
type Authenticator struct {
	// GetCluster, if not nil, returns the record of the node's cluster. That is nil only before the node can serve a tenant.
	GetCluster func() *clusterrecord.Record

	adminDigest   digest
	clusterDigest digest
	clock         clock.Clock
	keys          jwt.VerificationKeySet
	verified      *lru.Cache[digest, Identity]
}

// NewAuthenticator returns an Authenticator that signs with the first of
// tokenKeys, which must not be empty, and accepts all of them.
func NewAuthenticator(adminToken, clusterSecret string, tokenKeys []string, wallClock clock.Clock) *Authenticator {
	authenticator := &Authenticator{adminDigest: hashToken(adminToken), clusterDigest: hashToken(clusterSecret), clock: wallClock}
	authenticator.verified, _ = lru.New[digest, Identity](cacheSize) // Fails only for a size below 1.
	for _, key := range tokenKeys {
		authenticator.keys.Keys = append(authenticator.keys.Keys, []byte(key))
	}
	return authenticator
}

// hashToken copies a token of a usual length to the stack, where a conversion would allocate.
func hashToken(token string) digest { return sha256.Sum256(append(make([]byte, 0, 768), token...)) }

func isEqual(first, second digest) bool { return subtle.ConstantTimeCompare(first[:], second[:]) == 1 }

// IsClusterSecret reports whether secret identifies another node.
func (a *Authenticator) IsClusterSecret(secret string) bool {
	return secret != "" && isEqual(hashToken(secret), a.clusterDigest)
}

// Authenticate checks the signature, cluster and expiry of token. Only the tenant's owner
// can check revocation, with Identity.CheckTenant.
func (a *Authenticator) Authenticate(token string) (Identity, error) {
	if token == "" {
		return Identity{}, failure.Errorf(failure.Unauthorized, `the request has no "Authorization: Bearer TOKEN" header`)
	}
	tokenDigest := hashToken(token)
	if isEqual(tokenDigest, a.adminDigest) || isEqual(tokenDigest, a.clusterDigest) {
		return Identity{Admin: true}, nil
	}
	identity, found := a.verified.Get(tokenDigest)
	if !found {
		var err error
		if identity, err = a.ParseToken(token); err != nil {
			return Identity{}, failure.Errorf(failure.Unauthorized, "the bearer token is neither the admin token nor a tenant token of this cluster")
		}
		a.verified.Add(tokenDigest, identity)
	}
	if cluster := a.findCluster(); cluster != nil && identity.issuer.ClusterID != "" && !cluster.AcceptsIssuer(identity.issuer) {
		return Identity{}, failure.Errorf(failure.Unauthorized, "the token was issued by cluster %s, which is neither this cluster nor one from which it was recovered",
			identity.issuer.ClusterID)
	}
	if identity.ExpiresAt != nil && !a.clock.Now().AsTime().Before(*identity.ExpiresAt) {
		return Identity{}, failure.Errorf(failure.Unauthorized, "token %s expired at %s",
			cmp.Or(identity.TokenID, identity.Holder.TokenID), identity.ExpiresAt.Format(time.RFC3339))
	}
	return identity, nil
}

func (a *Authenticator) findCluster() *clusterrecord.Record {
	if a.GetCluster == nil {
		return nil
	}
	return a.GetCluster()
}

// ParseToken returns the identity of a correctly signed tenant token, expired or not.
func (a *Authenticator) ParseToken(token string) (Identity, error) {
	if len(token) > maxTokenLength {
		return Identity{}, errors.New("token is too long")
	}
	var payload claims
	_, err := jwt.ParseWithClaims(token, &payload, func(*jwt.Token) (any, error) { return a.keys, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	if err != nil {
		return Identity{}, err
	}
	if payload.Issuer != issuer {
		return Identity{}, jwt.ErrTokenInvalidIssuer
	}
	return payload.getIdentity(), nil
}

func (c claims) getIdentity() Identity {
	identity := Identity{TokenID: c.ID, issuer: c.Cluster, Grant: Grant{
		Tenant: c.Tenant, TenantName: c.Subject, Access: c.Access, Epoch: c.Epoch, ShareName: c.Share, ShareID: c.ShareID,
		Ancestors: c.Ancestors, Holder: c.Holder,
	}}
	if identity.IsStaff() {
		identity.Admin, identity.TokenID, identity.Holder.TokenID = true, "", c.ID
	}
	if c.ExpiresAt != nil {
		identity.ExpiresAt = new(c.ExpiresAt.UTC())
	}
	return identity
}

// IssueToken returns a new token for grant. The expiry is rounded down to a second.
func (a *Authenticator) IssueToken(grant Grant) (adminapi.Token, error) {
	payload := claims{
		RegisteredClaims: jwt.RegisteredClaims{Issuer: issuer, Subject: grant.TenantName, ID: newTokenID(grant.Tenant)},
		Tenant:           grant.Tenant, Access: grant.Access, Epoch: grant.Epoch, Ancestors: grant.Ancestors, Holder: grant.Holder,
	}
	// Before that format, a mirror or a recovery may drop the ancestors of a cluster, which would end their tokens.
	if cluster := a.findCluster(); cluster != nil && cluster.MinFormat >= formatgate.EvidenceFormat {
		payload.Cluster = cluster.GetIssuer()
	}
	if grant.ShareName != grant.TenantName {
		payload.Share = grant.ShareName
	}
	if grant.ShareID != grant.Tenant {
		payload.ShareID = grant.ShareID
	}
	if grant.ExpiresAt != nil {
		payload.ExpiresAt = jwt.NewNumericDate(*grant.ExpiresAt)
	}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, payload).SignedString(a.keys.Keys[0])
	return adminapi.Token{Token: signed, ID: payload.ID, Access: grant.Access, ExpiresAt: payload.getIdentity().ExpiresAt}, err
}
