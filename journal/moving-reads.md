# Moving reads between replicas
