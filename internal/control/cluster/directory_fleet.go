package cluster

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
)

// registrar implements directory.Fleet.
type registrar struct {
	membership *Membership
	// keptNodes holds each node for which RegisterIndexedTenants has started keepRegistered.
	keptNodes sync.Map
}

func (r *registrar) ListNodes() (addresses []peer.Address) {
	for _, node := range r.membership.ListActiveNodes()[1:] {
		address, found := r.membership.Directory.FindAddress(node)
		if record := r.membership.GetMember(node).Record; record.URL != "" || !found {
			address = peer.Address{Node: node, URL: record.URL}
		}
		addresses = append(addresses, address)
	}
	return addresses
}

// ObserveMember adds the node to the ring. Only the store replaces an address, since a replaced process gossips too.
func (r *registrar) ObserveMember(address peer.Address) {
	var knownURL string
	r.membership.updateMember(address.Node, func(known *Member) { knownURL = known.Record.URL })
	if knownURL != "" && knownURL != address.URL {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), recordLifetime)
			defer cancel()
			_, _ = r.membership.reloadRecord(ctx, address.Node) // A failed probe repeats the read.
		}()
	}
}

func (r *registrar) GetAddress(ctx context.Context, node string) (peer.Address, error) {
	record, err := r.membership.GetContactRecord(ctx, node)
	return record.Address, err
}

func (r *registrar) MayServeTenants(ctx context.Context, node string) bool {
	return r.membership.MayServeTenants(ctx, node)
}

// GetContactRecord is GetRecord, but reads no record for a node whose address gossip has supplied.
// The result then has only that address. The node's answer to a probe has its whole record.
func (m *Membership) GetContactRecord(ctx context.Context, node string) (Record, error) {
	if address, found := m.Directory.FindAddress(node); found && m.GetMember(node).ReadAt.IsZero() {
		return Record{Address: address}, nil
	}
	return m.GetRecord(ctx, node)
}

// IsKnownAbsent reports whether node has failed over or is removed, and has not returned.
func (m *Membership) IsKnownAbsent(node string) bool {
	// A node of a release without the directory cannot announce its return.
	return m.Directory.IsAbsent(node) && m.FormatGate.Allows(formatgate.RecordFormat)
}
