package hrana

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// RedeemBaton returns the status of a baton that this node issued, and makes it used.
func (s *Server) RedeemBaton(id BatonID) BatonStatus {
	s.batons.expireStream(id)
	return s.batons.redeemID(id)
}

// suspendStream returns the baton that continues current.
func (s *Server) suspendStream(current *stream, body *requestBody, target Target) baton {
	session, next := current.session, baton{kind: streamAttached, issuer: s.options.NodeID}
	var isPortable bool
	switch next.state, isPortable = session.AppendState(nil); {
	case isPortable && len(current.storedSQL) == 0:
		next.kind = streamPortable
	case !session.IsAutocommit():
		next.kind = streamInTransaction
	case session.Err() != nil:
		next.kind = streamFailed
	}
	isAbandoned := next.kind == streamFailed && body.message != nil && body.findLastControl().IsEnd()
	if isAbandoned || (next.kind == streamPortable && !session.HasSettings()) {
		current.close() // An open session would delay a move, and keep an idle database open.
		if body.message == nil {
			next.id = s.batons.issueID(current.getOrigin(), nil)
		}
	} else {
		current.recordMemory(s.options.Memory)
		next.id = s.batons.issueID(current.getOrigin(), current)
	}
	if next.kind == streamInTransaction && body.message == nil && len(s.options.BatonKeys) > 0 {
		next.signedSender = signSender(s.options.BatonKeys[0], target.TenantName, next.id, target.Delivery.Sender)
	}
	return next
}

// openStream returns the stream of body's baton, or a new one. If rejection is not nil, no statement of body may run.
func (s *Server) openStream(ctx context.Context, body *requestBody, target Target) (_ *stream, rejection, err error) {
	if body.baton == "" {
		opened, err := newStream(ctx, target)
		return opened, nil, err
	}
	presented, err := decodeBaton(body.baton, target.getScope())
	if err != nil {
		return nil, nil, err
	}
	if presented.id == (BatonID{}) && body.message != nil {
		// A hello may have changed the access level. The state in a portable baton grants nothing.
		if other, _ := decodeBaton(body.baton, streamScope{target.Tenant, !target.ReadOnly}); other.kind == streamPortable {
			presented = other
			s.batons.expireStream(other.id)
		}
	}
	needsProof := presented.kind == streamPortable && !target.ReadOnly && body.message == nil && body.mayHaveCommitted(false)
	if needsProof {
		// This precedes the reading of the database's txid, which therefore follows the commits of any earlier delivery.
		if !s.batons.beginRequest(presented.id) {
			return nil, nil, newStaleBatonError(true, "another request with the baton is in progress")
		}
		body.runningBaton = &presented.id
	}
	resumed := s.batons.takeStream(presented.id, target.getScope())
	switch {
	case resumed != nil && (presented.kind != streamPortable || resumed.session.Err() == nil):
		return resumed, nil, nil
	case presented.kind != streamPortable:
		return nil, nil, s.explainLostStream(presented, body, target)
	case resumed != nil:
		resumed.close()
		s.batons.markUnused(presented.id, resumed.origin)
	}
	// The session comes first: if the tenant is moving, the baton must stay unused for the next owner.
	if resumed, err = newStream(ctx, target); err != nil {
		return nil, nil, err
	}
	isDatabaseUnchanged, err := resumed.session.RestoreState(presented.state)
	if err != nil {
		resumed.close()
		return nil, nil, errMalformedBaton
	}
	if !needsProof {
		s.batons.redeemID(presented.id)
		return resumed, nil, nil
	}
	switch s.redeemForWrite(ctx, presented, target.Tenant, resumed.getOrigin(), isDatabaseUnchanged) {
	case BatonUnused:
		return resumed, nil, nil
	case BatonUsed:
		resumed.close()
		return nil, nil, newStaleBatonError(true, "the baton was already used")
	default:
		// Drivers discard a stream whose request fails as a whole, and Knex never opens another.
		return resumed, newStaleBatonError(true,
			"the baton's issuer has crashed, is unreachable or has too many unclosed streams, or another owner may have accepted the baton"), nil
	}
}

// redeemForWrite returns BatonUnused only with proof that no other request with presented has committed, or will.
// resumed has the current ownership and the baton's txid.
func (s *Server) redeemForWrite(
	ctx context.Context, presented baton, tenant chain.TenantID, resumed batonOrigin, isDatabaseUnchanged bool,
) BatonStatus {
	status := s.batons.redeemIDDuring(presented.id, resumed.ownership)
	if status == BatonUnknown && s.batons.isIssuer(presented.id) {
		return status
	}
	if status == BatonUnknown {
		if !s.batons.markUsed(presented.id) {
			return BatonUsed
		}
		if presented.issuer != s.options.NodeID && s.options.RedeemAtIssuer != nil {
			status = s.options.RedeemAtIssuer(ctx, presented.issuer, presented.id)
		}
	}
	switch {
	case status == BatonUsed || status == BatonUnused:
		return status
	case isDatabaseUnchanged:
		if status != BatonUnusedLatest {
			resumed.ownership.RecordUnverifiedResumption(engine.ResumptionID(digestIDs(presented.id)))
		}
		return BatonUnused
	case status == BatonUnusedLatest && s.isUnusedByNextOwner(ctx, presented.id, tenant, resumed):
		return BatonUnused
	}
	return BatonUnknown
}

// explainLostStream returns the error for a stream that was not portable.
func (s *Server) explainLostStream(presented baton, body *requestBody, target Target) error {
	inTransaction, status := presented.kind == streamInTransaction, s.batons.redeemID(presented.id)
	switch {
	case status == BatonUnused || status == BatonUnusedLatest:
		s.batons.markUnused(presented.id, batonOrigin{isLatest: status == BatonUnusedLatest, owner: target.Owner})
		return newStaleBatonError(false,
			fmt.Sprintf("the stream expired after %s without a request, or its node restarted", s.batons.timeout))
	case s.batons.isIssuer(presented.id) && !s.batons.hasStream(presented.id):
		// The request that used the baton may have ended the transaction, whatever this one contains.
		return newStaleBatonError(!target.ReadOnly && (inTransaction || body.mayHaveCommitted(false)),
			"the baton was already used")
	}
	return newStaleBatonError(!target.ReadOnly && body.mayHaveCommitted(inTransaction),
		"the database has moved or restarted, or the baton is not valid for this database and token")
}
