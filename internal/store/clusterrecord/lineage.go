package clusterrecord

import "slices"

// unknownClusterID is the first of Record.Ancestors after the recovery of a bucket that had no record.
const unknownClusterID = "unknown"

// Issuer names the cluster that has issued a token.
type Issuer struct {
	ClusterID string `json:"id"`
	// RootID is the oldest known of the clusters from which ClusterID was recovered, or else ClusterID.
	RootID string `json:"root"`
}

// listLineage returns the ids of r's ancestors, oldest first, and then its own.
func (r Record) listLineage() []string {
	switch {
	case r.ClusterID == "":
		return []string{unknownClusterID}
	case len(r.Ancestors) == 0 && r.FormerClusterID != "":
		return []string{r.FormerClusterID, r.ClusterID}
	}
	return append(slices.Clip(r.Ancestors), r.ClusterID)
}

// GetIssuer returns the Issuer of the tokens of r's cluster.
func (r Record) GetIssuer() Issuer {
	lineage := r.listLineage()
	if lineage[0] == unknownClusterID {
		lineage = lineage[1:]
	}
	return Issuer{ClusterID: r.ClusterID, RootID: lineage[0]}
}

// AcceptsIssuer reports whether issuer is r's cluster, or one from which that was recovered.
// An unknown ancestor may be any cluster but those that descend from a known one.
func (r Record) AcceptsIssuer(issuer Issuer) bool {
	if issuer.ClusterID == r.ClusterID {
		return true
	}
	lineage := r.listLineage()
	return slices.Contains(lineage, issuer.ClusterID) || lineage[0] == unknownClusterID && issuer.RootID != lineage[1]
}
