package service

import (
	"context"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// RestartAllNodes stops every node of a local cluster cleanly, starts them again and waits until they are ready.
func (s *Service) RestartAllNodes(ctx context.Context) error {
	var group errgroup.Group
	for index, process := range s.Cluster.Nodes {
		s.Nodes[index].pool.closeIdleConnections()
		group.Go(process.Stop)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.transport.CloseIdleConnections()
	return devcluster.StartAll(ctx, s.Cluster.Nodes)
}
