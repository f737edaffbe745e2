package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/control/peer"
)

// directoryFleet implements directory.Fleet.
type directoryFleet struct{ membership *Membership }

func (f directoryFleet) ListNodes() (addresses []peer.Address) {
	for _, node := range f.membership.getActiveRing()[1:] {
		address, found := f.membership.Directory.FindAddress(node)
		if record := f.membership.getMember(node).record; record.URL != "" || !found {
			address = peer.Address{Node: node, URL: record.URL}
		}
		addresses = append(addresses, address)
	}
	return addresses
}

// ObserveMember adds the node to the ring. Only the store replaces an address, since a replaced process gossips too.
func (f directoryFleet) ObserveMember(address peer.Address) {
	var knownURL string
	f.membership.updateMember(address.Node, func(known *member) { knownURL = known.record.URL })
	if knownURL != "" && knownURL != address.URL {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), recordLifetime)
			defer cancel()
			_, _ = f.membership.reloadRecord(ctx, address.Node) // A failed probe repeats the read.
		}()
	}
}

func (f directoryFleet) GetAddress(ctx context.Context, node string) (peer.Address, error) {
	record, err := f.membership.getContactRecord(ctx, node)
	return record.Address, err
}

func (f directoryFleet) MayServeTenants(ctx context.Context, node string) bool {
	return f.membership.mayServeTenants(ctx, node)
}

func (f directoryFleet) RegisterIndexedTenants(ctx context.Context, node string) {
	f.membership.startRegistration(ctx, node)
}

// getContactRecord is GetRecord, but reads no record for a node whose address gossip has supplied.
// The result then has only that address. The node's answer to a probe has its whole record.
func (m *Membership) getContactRecord(ctx context.Context, node string) (Record, error) {
	if address, found := m.Directory.FindAddress(node); found && m.getMember(node).readAt.IsZero() {
		return Record{Address: address}, nil
	}
	return m.GetRecord(ctx, node)
}
